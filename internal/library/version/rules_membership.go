package version

// UnstartedNodes marks an added node until its first report, so that it counts toward no quorum before it has run.
const UnstartedNodes Rule = Sixth
