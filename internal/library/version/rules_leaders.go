package version

// ActingLeaders names the voter that leads in place of a silent one. A control leader of the fifth release would never
// withdraw that name, and its replicas ignore it, so the two builds would pass the leadership back and forth.
const ActingLeaders Rule = Sixth
