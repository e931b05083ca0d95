package execution

// RejectionForbidden is the code with which a callee refuses the caller that it has inherited.
const RejectionForbidden = "forbidden"
