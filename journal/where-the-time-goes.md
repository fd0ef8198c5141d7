# Where the time goes, at full size

**The question.** On one machine the main benchmark has 12 replicas, since 240 would only measure the wait for its cores. With 240 replicas that have cores of their own, what
takes the time of a real edit: the origin, the link, the spread inside a region, or a few slow machines? And what gives out first as the rate rises? That decides what to speed up.
