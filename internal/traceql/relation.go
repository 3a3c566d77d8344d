package traceql

import "github.com/dalmora-pay/retrace/internal/otlp"

// Relations are defined on span IDs, so they hold in traces with absent parents, repeated IDs and cycles too.

var inverseRelations = [...]Relation{
	RelationChild: RelationParent, RelationParent: RelationChild, RelationDescendant: RelationAncestor,
	RelationAncestor: RelationDescendant, RelationSibling: RelationSibling,
}

// edgeEnd reads one end of the edge between a span and its parent.
type edgeEnd func(*spanRecord) otlp.SpanID

func getOwnID(record *spanRecord) otlp.SpanID    { return record.id }
func getParentID(record *spanRecord) otlp.SpanID { return record.parentID }

func (e *Evaluator) relateSets(stage *Stage, left, right spanSet) spanSet {
	if len(right) == 0 {
		return nil
	}
	isRelated := e.compileRelation(stage.Relation, left)
	switch stage.Mode {
	case KeepUnrelated:
		return selectFrom(right, func(index int) bool { return !isRelated(index) })
	case KeepBothSides:
		return joinSets(selectFrom(right, isRelated), selectFrom(left, e.compileRelation(inverseRelations[stage.Relation], right)))
	}
	return selectFrom(right, isRelated)
}

// compileRelation returns a function that reports whether a span has the relation to some span of others.
func (e *Evaluator) compileRelation(relation Relation, others spanSet) func(index int) bool {
	if relation == RelationSibling {
		return e.compileSiblingRelation(others)
	}
	otherEnd, ownEnd := edgeEnd(getOwnID), edgeEnd(getParentID)
	if relation == RelationParent || relation == RelationAncestor {
		otherEnd, ownEnd = ownEnd, otherEnd
	}
	frontier := make([]otlp.SpanID, len(others))
	for rank, index := range others {
		frontier[rank] = otherEnd(&e.records[index])
	}
	edges := make(map[otlp.SpanID][]otlp.SpanID)
	if len(others) > 0 && (relation == RelationDescendant || relation == RelationAncestor) {
		for index := range e.records {
			record := &e.records[index]
			edges[ownEnd(record)] = append(edges[ownEnd(record)], otherEnd(record))
		}
	}
	isReached := findReachableIDs(frontier, edges)
	return func(index int) bool { return isReached[ownEnd(&e.records[index])] }
}

// findReachableIDs returns the IDs of frontier and all to which edges lead from them, except the zero ID.
func findReachableIDs(frontier []otlp.SpanID, edges map[otlp.SpanID][]otlp.SpanID) map[otlp.SpanID]bool {
	isReached := make(map[otlp.SpanID]bool, len(frontier))
	for next := 0; next < len(frontier); next++ {
		if id := frontier[next]; id != (otlp.SpanID{}) && !isReached[id] {
			isReached[id] = true
			frontier = append(frontier, edges[id]...)
		}
	}
	return isReached
}

func (e *Evaluator) compileSiblingRelation(others spanSet) func(index int) bool {
	childrenByParent := make(map[otlp.SpanID][]int)
	for _, index := range others {
		if parentID := e.records[index].parentID; parentID != (otlp.SpanID{}) {
			childrenByParent[parentID] = append(childrenByParent[parentID], index)
		}
	}
	return func(index int) bool {
		children := childrenByParent[e.records[index].parentID]
		return len(children) > 1 || len(children) == 1 && children[0] != index
	}
}
