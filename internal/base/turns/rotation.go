package turns

import "container/list"

// rotation is groups of waiters that are served one after the other. Its zero value is empty.
type rotation[K comparable, G any] struct {
	places map[K]*list.Element
	order  list.List
}

// join returns key's group. A new one is the last to be served.
func (r *rotation[K, G]) join(key K) *G {
	if group := r.find(key); group != nil {
		return group
	}
	if r.places == nil {
		r.places = map[K]*list.Element{}
	}
	group := new(G)
	r.places[key] = r.order.PushBack(group)
	return group
}

// find returns nil if key has no group.
func (r *rotation[K, G]) find(key K) *G {
	if place := r.places[key]; place != nil {
		return place.Value.(*G)
	}
	return nil
}

// next returns the group that is due, and makes it the last. There must be one.
func (r *rotation[K, G]) next() *G {
	first := r.order.Front()
	r.order.MoveToBack(first)
	return first.Value.(*G)
}

func (r *rotation[K, G]) remove(key K) {
	r.order.Remove(r.places[key])
	delete(r.places, key)
}

func (r *rotation[K, G]) all(yield func(K, *G) bool) {
	for key, place := range r.places {
		if !yield(key, place.Value.(*G)) {
			return
		}
	}
}
