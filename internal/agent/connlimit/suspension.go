package connlimit

import (
	"context"
	"net"
)

// A name with fewer than rareSuspendedCount suspended connections may exceed the limit by a quarter, so that a storm
// does not displace a rare trigger.
const rareSuspendedCount = 8

type connectionKey struct{}

// AddConnectionToContext is the http.Server.ConnContext of a server whose handlers call SuspendConnection.
func AddConnectionToContext(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, accepted)
}

// ExemptConnection says that the rest of the request, if requestContext has one, holds no trigger.
func ExemptConnection(requestContext context.Context) {
	if c, isRequest := requestContext.Value(connectionKey{}).(*connection); isRequest {
		c.setExempt(true)
	}
}

// HoldConnection keeps the connection of a request, if requestContext has one, from being closed as idle until release is called.
func HoldConnection(requestContext context.Context) (release func()) {
	c, isRequest := requestContext.Value(connectionKey{}).(*connection)
	if !isRequest {
		return func() {}
	}
	c.holdCount.Add(1)
	return func() {
		c.markActive()
		c.holdCount.Add(-1)
	}
}

// SuspendConnection runs wait, during which the connection of a request is not closed as idle. Suspended connections
// have a limit of their own, so they displace no others. At that limit it returns false at once. name is the trigger name.
func SuspendConnection(requestContext context.Context, name string, wait func()) bool {
	c := requestContext.Value(connectionKey{}).(*connection)
	if !c.listener.suspendConnection(c, name) {
		return false
	}
	defer c.listener.resumeConnection(c, name)
	wait()
	return true
}

func (l *Listener) canSuspendLocked(name string) bool {
	count, budget := l.suspendedCount, l.options.Budget
	if l.suspendedByName[name] < rareSuspendedCount {
		return count < l.getMaxCount()*5/4 && (len(l.suspendedByName) < rareSuspendedCount || budget.CanAllocate(0))
	}
	return count < l.getMaxCount() && budget.CanAllocateForClient(0)
}

func (l *Listener) suspendConnection(c *connection, name string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.canSuspendLocked(name) {
		return false
	}
	l.suspendedCount++
	l.suspendedByName[name]++
	delete(l.connections, c)
	return true
}

func (l *Listener) resumeConnection(c *connection, name string) {
	l.addConnection(c)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.suspendedCount--
	if l.suspendedByName[name]--; l.suspendedByName[name] == 0 {
		delete(l.suspendedByName, name)
	}
}
