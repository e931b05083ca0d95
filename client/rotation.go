package client

// getRotationIndex maps any nodeCount consecutive steps to every index once. Consecutive steps are
// about 0.38 of the list apart, so a list that is sorted by zone does not direct all attempts to a silent zone.
func getRotationIndex(step, nodeCount int) int {
	stride := nodeCount*38/100 + 1
	for computeGCD(stride, nodeCount) != 1 {
		stride++
	}
	return step * stride % nodeCount
}

func computeGCD(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
