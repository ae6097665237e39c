# Draws journal/latency.svg from journal/latency.csv. Run from the repository root.
set terminal svg size 640,360 font "sans-serif,13" background "white"
set output "journal/latency.svg"
set datafile separator ","
set xlabel "Offered saves per second"
set ylabel "Commit latency, ms"
set logscale y
set xrange [0:32000]
set yrange [2:400]
set grid
set key top left
plot "journal/latency.csv" skip 1 using 1:3 with linespoints pointtype 7 title "p99", \
  "" skip 1 using 1:2 with linespoints pointtype 5 title "p50", \
  25 dashtype 2 linecolor "gray40" title "Target for p99"
