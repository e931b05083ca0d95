#include "textflag.h"

TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVQ       pointer+0(FP), AX
	PREFETCHT0 (AX)
	RET
