# Behind a load balancer, a command that had run ended as `unauthenticated`

**Found by** a model tester, on real processes. The balancer repeated a request whose answer was lost, and the token expired in between.

**Cause.** The TypeScript client distrusted an indirect refusal only if its code was retryable. The Go client had the same rule for operations over HTTP.

**Fix.** Both also report an indirect 401 or 403 as `outcome_unknown`, at once, and name that refusal in the message.

**Cost.** A token that was never valid gives `outcome_unknown` too, if the write goes through a balancer.

**Test.** "a token that a load balancer's last node refuses may have been valid at its first" in `clients/typescript/test`, and
`TestTokenThatABalancerRefusesMayHaveBeenValidAtAnEarlierDelivery` in `client`.
