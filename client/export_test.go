package client

// CountBackloggedCalls includes the finished calls that a backlog still holds.
func (c *Client) CountBackloggedCalls() (callCount int) {
	pacers := c.router.topology.Load().pacers
	for index := range pacers {
		b := &pacers[index].backlog
		b.mutex.Lock()
		callCount += len(b.refused) + len(b.unsent)
		b.mutex.Unlock()
	}
	return callCount
}
