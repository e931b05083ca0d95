#include "textflag.h"

TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVD pointer+0(FP), R0
	PRFM (R0), PLDL1KEEP
	RET
