package jsondoc

import "reflect"

// ThreeWay joins two changes to a document. Objects merge key by key, at any depth. Anything else, an array too,
// merges only if at most one side changed it, or both made the same change. Where they conflict, the result is as in ours.
func ThreeWay(base, ours, theirs Value) (merged Value, conflicts bool) {
	result, conflicts := mergeMember(optional{base, true}, optional{ours, true}, optional{theirs, true})
	return result.value, conflicts
}

// optional tells a key that is absent from one whose value is null.
type optional struct {
	value   Value
	present bool
}

func memberOf(object Object, key string) optional {
	value, present := object[key]
	return optional{value, present}
}

// same is stricter than Compare, to which 1 and 1.0 are equal.
func (m optional) same(other optional) bool {
	return m.present == other.present && reflect.DeepEqual(m.value, other.value)
}

func mergeMember(base, ours, theirs optional) (_ optional, conflicts bool) {
	if ours.same(base) {
		return theirs, false
	} else if theirs.same(base) || theirs.same(ours) {
		return ours, false
	}
	was, wasObject := base.value.(Object)
	our, oursIsObject := ours.value.(Object)
	their, theirsIsObject := theirs.value.(Object)
	if !wasObject || !oursIsObject || !theirsIsObject {
		return ours, true
	}
	merged := Object{}
	for i, side := range []Object{our, their} {
		for key := range side {
			if i > 0 && memberOf(our, key).present {
				continue
			}
			member, inConflict := mergeMember(memberOf(was, key), memberOf(our, key), memberOf(their, key))
			if conflicts = conflicts || inConflict; member.present {
				merged[key] = member.value
			}
		}
	}
	return optional{merged, true}, conflicts
}
