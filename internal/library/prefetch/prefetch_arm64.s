#include "textflag.h"

TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVD pointer+0(FP), R0
	PRFM (R0), PLDL1KEEP
	RET

TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVD pointer+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	B    test

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0

test:
	CMP R1, R0
	BLO next
	RET
