# Ready sites first

## The problem

With visits of 10 to 50 s, 30 of 600 sites down and another fault every 4 s, 142 of 257 planned sites computed after the first quarter (real nodes, `d8e0f607`, depth 256).
Finished visits waited 17.6 s for the token, as long as they had trained, and one holder kept it for 15.8 s.

The mean age fixes the number of visits under way, so the sites that compute are that number times the share of a turnaround that is training. In a fixed order the token's pace is
that of the worst-planned visit in each window. Levels are rounded up, starts are rounded to cohorts of 64, the first round knows no speed, and a returning site is always late.

## The design

The tour still plans the starts. The holder hands on to the first site of the same round that has reported a result. [The manual](../docs/walk.md#ready-sites-first) has the rules.
