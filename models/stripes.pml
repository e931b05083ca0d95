/*
 * Striped entities: effect keys and totals while striping begins and ends. See journal/stripes.md.
 *
 * Claim c has its member and its stripe on partition c, and pays 1 cent. The owner is on a further partition.
 * Each step is one log entry, or one call of the bank. A client may submit a claim any number of times.
 * WITH_UPDATE changes the shared field, WITH_DEBT adds a reversal and the debt's transfer, and WITH_RESTORE returns
 * all partitions to any earlier state, while the bank keeps its keys.
 */

#ifndef CLAIM_COUNT
#define CLAIM_COUNT 2
#endif
/* Ledgers are the stripes, numbered like the claims, and the owner. */
#define OWNER CLAIM_COUNT
#define NONE 3
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#ifdef WITH_STRIPE_IN_KEY
#define KEY(c, ledger) ((ledger) == OWNER -> (c) : (c) + CLAIM_COUNT)
#else
#define KEY(c, ledger) (c)
#endif

/* The owner's state. */
#define OFF 0
#define GRANTED 1
#define REVOKING 2
/* A peer's progress through the messages of one grant, which its channel delivers in order. */
#define IDLE 0
#define GRANT_SENT 1
#define HAS_COPY 2
#define REVOKED 3
/* The delivery of a lost payment. */
#define UNDELIVERED 0
#define PASSED_TO_OWNER 1
#define ACCEPTED 2

typedef Ledger { byte payable, issued, settled, overpayment, sentDebt, receivedDebt, keys, claims, reserved }
typedef Claim {
  /* The member's rows: the ledger that has the claim, and the one that a lost payment has selected. */
  byte location = NONE, pin = NONE;
  /* The ledger with the unfinished intent. */
  byte intent = NONE;
  byte peer, delivery, debtToOwner, debtToStripe;
  bit isAttempting, isReversed, copiedAccount
}
typedef History { Ledger ledgers[CLAIM_COUNT + 1]; Claim claims[CLAIM_COUNT]; byte striping, grantCount; bit account, hasStripes }

History present, backup;
/* Never written. It clears the backup, which would otherwise multiply the states after the restore. */
History initial;
byte paidKeys;
/* 1 once the backup exists, 2 during the payment hold after the restore, 3 after its release. */
byte restoreStage;
/* The overpayment that a read without a cut has taken from the first stripe, plus 4, or 0. */
byte partialRead;
hidden byte i, target, isPaidTwice, isKeyEmittedTwice, isAccountStale, isRowMissing, isTotalWrong, isLedgerWrong, isAllWorkDone, isReady;
hidden short sum, paidCents, payableCents, issuedCents, settledCents, overpaymentCents;

#define L(ledger) present.ledgers[ledger]
#define C(c) present.claims[c]
#define CHECK(name, condition) name = (condition); assert(!name)
#define IS_KEY_USED(key) HAS(L(0).keys | L(CLAIM_COUNT - 1).keys | L(OWNER).keys, key)
#define IS_PAID(c) (HAS(paidKeys, c) || HAS(paidKeys, (c) + CLAIM_COUNT))
#define IS_LOST(c) (IS_PAID(c) && C(c).delivery != ACCEPTED && !IS_KEY_USED((HAS(paidKeys, c) -> (c) : (c) + CLAIM_COUNT)))
#define DEBT(ledger) (L(ledger).overpayment + L(ledger).sentDebt - L(ledger).receivedDebt)
/* A lost payout is reserved for its own claim. */
#define RECOVERABLE(ledger) (L(ledger).overpayment - HAS(L(ledger).reserved, 0) - HAS(L(ledger).reserved, 1))
#define SELECT(c) (C(c).peer == HAS_COPY -> (c) : OWNER)
#ifdef WITHOUT_PIN
#define PIN(c) NONE
#else
#define PIN(c) C(c).pin
#endif
#ifdef WITHOUT_ANCHOR_ROW
#define IS_DUPLICATE(c, ledger) HAS(L(ledger).claims, c)
#else
#define IS_DUPLICATE(c, ledger) (C(c).location != NONE)
#endif

inline copyHistory(to, from) {
  for (i : 0 .. OWNER) {
    to.ledgers[i].payable = from.ledgers[i].payable; to.ledgers[i].issued = from.ledgers[i].issued;
    to.ledgers[i].settled = from.ledgers[i].settled; to.ledgers[i].overpayment = from.ledgers[i].overpayment;
    to.ledgers[i].sentDebt = from.ledgers[i].sentDebt; to.ledgers[i].receivedDebt = from.ledgers[i].receivedDebt;
    to.ledgers[i].keys = from.ledgers[i].keys; to.ledgers[i].claims = from.ledgers[i].claims
  }
  for (i : 0 .. CLAIM_COUNT - 1) {
    to.claims[i].location = from.claims[i].location; to.claims[i].intent = from.claims[i].intent;
    to.claims[i].peer = from.claims[i].peer; to.claims[i].copiedAccount = from.claims[i].copiedAccount;
    to.claims[i].debtToOwner = from.claims[i].debtToOwner; to.claims[i].debtToStripe = from.claims[i].debtToStripe;
    to.claims[i].isAttempting = from.claims[i].isAttempting; to.claims[i].isReversed = from.claims[i].isReversed
  }
  to.striping = from.striping; to.grantCount = from.grantCount; to.account = from.account; to.hasStripes = from.hasStripes
}

/* submit_claim on the ledger target, with the bank account that the run has read. */
inline payClaim(c, readAccount) {
  if
  :: IS_DUPLICATE(c, target)
  :: else ->
     CHECK(isAccountStale, readAccount != present.account);
     C(c).location = target; L(target).claims = L(target).claims | BIT(c); L(target).payable++;
     if
     :: HAS(L(target).reserved, c) -> L(target).reserved = L(target).reserved & ~BIT(c); L(target).overpayment--
     :: !HAS(L(target).reserved, c) && RECOVERABLE(target) > 0 -> L(target).overpayment--
     :: else ->
        CHECK(isKeyEmittedTwice, IS_KEY_USED(KEY(c, target)));
        L(target).keys = L(target).keys | BIT(KEY(c, target)); L(target).issued++; C(c).intent = target
     fi
  fi
}

/* The lost-payment handler on the ledger target. The callback of a resubmitted intent books its key instead. */
inline acceptLostPayout(c) {
  C(c).delivery = ACCEPTED;
  if
  :: HAS(L(target).keys, KEY(c, target))
  :: else ->
     L(target).issued++; L(target).settled++; L(target).overpayment++;
     if
     :: !HAS(L(target).claims, c) -> L(target).reserved = L(target).reserved | BIT(c)
     :: else
     fi
  fi
}

/* get_ledger at one cut, compared with the members' rows and the bank. */
inline checkTotals() {
  payableCents = 0; issuedCents = 0; settledCents = 0; overpaymentCents = 0;
  for (i : 0 .. OWNER) {
    if
#ifdef WITHOUT_PERMANENT_FLAG
    :: i == OWNER || present.striping != OFF ->
#else
    :: i == OWNER || present.hasStripes ->
#endif
       payableCents = payableCents + L(i).payable; issuedCents = issuedCents + L(i).issued; settledCents = settledCents + L(i).settled;
#ifdef WITHOUT_DEBT_IN_TRANSIT
       overpaymentCents = overpaymentCents + L(i).overpayment
#else
       overpaymentCents = overpaymentCents + DEBT(i)
#endif
    :: else
    fi
  }
  sum = 0; paidCents = 0; isReady = restoreStage != 2;
  for (i : 0 .. CLAIM_COUNT - 1) {
    sum = sum + (C(i).location != NONE && !C(i).isReversed);
    paidCents = paidCents + IS_PAID(i);
    isReady = isReady && C(i).intent == NONE
  }
  CHECK(isTotalWrong, payableCents != sum || issuedCents - overpaymentCents != payableCents || overpaymentCents < 0);
  CHECK(isLedgerWrong, isReady && (settledCents != paidCents || issuedCents != paidCents));
#ifdef WITH_COVERAGE
  /* A debt has moved from one stripe to the other, or a stripe has recovered a lost payout. */
  CHECK(isAllWorkDone, isReady && (CLAIM_COUNT == 2 && C(0).location == 0 && C(0).isReversed && IS_PAID(0) && C(CLAIM_COUNT - 1).location == 1 && overpaymentCents == 0 ||
    restoreStage == 3 && C(0).delivery == ACCEPTED && C(0).location == 0 && L(0).keys == 0))
#endif
}

#define STEP(guard, action) :: d_step { guard -> action; checkTotals() }

#ifdef WITHOUT_LOCATION
#define REVERSAL_LEDGER(c) SELECT(c)
#else
#define REVERSAL_LEDGER(c) C(c).location
#endif
#ifdef WITHOUT_STRIPE_DELIVERY
#define LOST_LEDGER(c) OWNER
#else
#define LOST_LEDGER(c) (C(c).location != NONE -> C(c).location : SELECT(c))
#endif
#define RUNS_ON_STRIPE(c) (C(c).peer == HAS_COPY && PIN(c) != OWNER)

/* The peer's channel, the claim's two plans, and its payout. An attempt locks the member until it is decided. */
#define CLAIM_STEPS(c) \
  STEP(C(c).peer == GRANT_SENT, C(c).peer = HAS_COPY) \
  STEP(C(c).peer == HAS_COPY && present.striping == REVOKING, C(c).peer = REVOKED) \
  STEP(!C(c).isAttempting && RUNS_ON_STRIPE(c), target = c; payClaim(c, C(c).copiedAccount)) \
  STEP(!C(c).isAttempting && !RUNS_ON_STRIPE(c), C(c).isAttempting = true) \
  STEP(C(c).isAttempting, C(c).isAttempting = false; target = (PIN(c) == NONE -> OWNER : PIN(c)); payClaim(c, present.account)) \
  STEP(C(c).intent != NONE && restoreStage != 2, \
    target = C(c).intent; CHECK(isPaidTwice, IS_PAID(c) && !HAS(paidKeys, KEY(c, target))); \
    paidKeys = paidKeys | BIT(KEY(c, target)); L(target).settled++; C(c).intent = NONE)

/* A report and its answer are sends. The counters of the debt are bounded only to end the search. */
#define DEBT_STEPS(c) \
  STEP(RECOVERABLE(c) > 0 && L(c).sentDebt < 1, L(c).overpayment--; L(c).sentDebt++; C(c).debtToOwner++) \
  STEP(C(c).debtToOwner > 0, C(c).debtToOwner--; L(OWNER).overpayment++; L(OWNER).receivedDebt++) \
  STEP(RECOVERABLE(OWNER) > 0 && present.hasStripes && L(OWNER).sentDebt < 1, L(OWNER).overpayment--; L(OWNER).sentDebt++; C(c).debtToStripe++) \
  STEP(C(c).debtToStripe > 0, C(c).debtToStripe--; L(c).overpayment++; L(c).receivedDebt++)

/* Matching has listed the payment as lost at some time during the hold, so a resubmission may precede either delivery. */
#define DELIVERY_STEPS(c) \
  STEP(restoreStage == 2 && IS_PAID(c) && C(c).delivery == UNDELIVERED && !C(c).isAttempting, \
    target = LOST_LEDGER(c); C(c).pin = target; \
    if :: target == OWNER -> C(c).delivery = PASSED_TO_OWNER :: else -> acceptLostPayout(c) fi) \
  STEP(C(c).delivery == PASSED_TO_OWNER, target = OWNER; acceptLostPayout(c))

#define LAST (CLAIM_COUNT - 1)
#ifdef WITHOUT_ACKNOWLEDGEMENTS
#define MAY_UPDATE (present.striping != GRANTED)
#else
#define MAY_UPDATE (present.striping == OFF)
#endif

init {
end:
  do
  STEP(present.striping == OFF && present.grantCount < 2,
    present.striping = GRANTED; present.grantCount++; present.hasStripes = true;
    for (i : 0 .. LAST) { C(i).peer = GRANT_SENT; C(i).copiedAccount = present.account })
  STEP(present.striping == GRANTED, present.striping = REVOKING)
  STEP(present.striping == REVOKING && C(0).peer == REVOKED && C(LAST).peer == REVOKED,
    present.striping = OFF; C(0).peer = IDLE; C(LAST).peer = IDLE)
  CLAIM_STEPS(0)
#if CLAIM_COUNT > 1
  CLAIM_STEPS(1)
#endif
#ifdef WITH_UPDATE
  STEP(MAY_UPDATE && present.account == 0, present.account = 1)
#endif
#ifdef WITH_DEBT
  STEP(C(0).location != NONE && !C(0).isReversed && !C(0).isAttempting,
    target = REVERSAL_LEDGER(0); CHECK(isRowMissing, !HAS(L(target).claims, 0));
    C(0).isReversed = true; L(target).payable--; L(target).overpayment++)
  DEBT_STEPS(0)
#if CLAIM_COUNT > 1
  DEBT_STEPS(1)
#endif
#endif
#ifdef WITHOUT_CUT
  STEP(partialRead == 0, partialRead = 4 + DEBT(0))
  STEP(partialRead != 0, CHECK(isTotalWrong, partialRead - 4 + DEBT(LAST) + DEBT(OWNER) < 0); partialRead = 0)
#endif
#ifdef WITH_RESTORE
#ifdef ONLY_BEFORE_SWITCH
  STEP(restoreStage == 0 && !present.hasStripes, restoreStage = 1; copyHistory(backup, present))
#else
  STEP(restoreStage == 0, restoreStage = 1; copyHistory(backup, present))
#endif
  STEP(restoreStage == 1, restoreStage = 2; copyHistory(present, backup); copyHistory(backup, initial))
  STEP(restoreStage == 2 && !IS_LOST(0) && !IS_LOST(LAST) && C(0).delivery != PASSED_TO_OWNER && C(LAST).delivery != PASSED_TO_OWNER, restoreStage = 3)
  DELIVERY_STEPS(0)
#if CLAIM_COUNT > 1
  DELIVERY_STEPS(1)
#endif
#endif
  od
}
