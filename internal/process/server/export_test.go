package server

import "slices"

// ListRoutePatterns returns "METHOD /path" for every route in the tables.
func (s *Server) ListRoutePatterns() (patterns []string) {
	for _, listed := range slices.Concat(s.listClusterRoutes(), s.listModuleRoutes()) {
		patterns = append(patterns, listed.pattern)
	}
	return patterns
}

// GuardRouteWithoutRole registers nothing; it must panic.
func (s *Server) GuardRouteWithoutRole() { s.guardRoute(route{pattern: "GET /v1/x"}, false) }

// GetStreamBytes returns the sum of the streams' charges.
func (s *Server) GetStreamBytes() int64 { return s.streamMemory.GetUsedCount() }

// GetRequestBytes returns the sum of the charges of the unfinished HTTP requests.
func (s *Server) GetRequestBytes() int64 { return s.requestMemory.GetUsedCount() }
