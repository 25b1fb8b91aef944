# Draws the plots of docs/reference/performance.md. Run "gnuplot plot.gnuplot" in this directory.
# Each measure has three adjacent columns, one per run. A plot shows their median and their range.
set datafile separator tab
compute_minimum(c) = (m = column(c) < column(c+1) ? column(c) : column(c+1), m < column(c+2) ? m : column(c+2))
compute_maximum(c) = (m = column(c) > column(c+1) ? column(c) : column(c+1), m > column(c+2) ? m : column(c+2))
compute_median(c) = column(c) + column(c+1) + column(c+2) - compute_minimum(c) - compute_maximum(c)
select_color(name) = name eq "cellindex" ? 0x3366cc : name eq "6d4c551" ? 0x999999 : 0xd98a00

set terminal svg size 900,320 font "sans-serif,12" background "white" noenhanced
set border 3
set tics nomirror
set grid ytics

set output "../../docs/images/latency.svg"
set multiplot layout 1,3
set key top left reverse Left
set xlabel "thousand calls/s"
set xrange [0:70]
set logscale y
set ytics (0.5, 1, 2, 5, 10, 20, 50, 100, 200, 500)
array titles = ["GET p50, ms", "GET p99, ms", "PUT p99, ms"]
do for [panel = 1:|titles|] {
    set title titles[panel]
    c = 3 * panel - 1
    plot for [name in "6d4c551 cellindex"] "latency.tsv" index name \
        using ($1 / 1000):(compute_median(c)):(compute_minimum(c)):(compute_maximum(c)) \
        with yerrorlines linewidth 2 pointtype 7 pointsize 0.5 linecolor rgb select_color(name) title name
}
unset multiplot

set output "../../docs/images/peers.svg"
set multiplot layout 1,4
unset key
unset xlabel
unset logscale
set ytics autofreq
set yrange [0:*]
set xrange [-0.6:2.6]
set xtics scale 0 rotate by 30 right
set bmargin 4.5
set boxwidth 0.7
set style fill solid noborder
array titles = ["Peak, batching clients\nthousand calls/s", "Peak, independent clients\nthousand calls/s", \
    "GET p99 at 10,000 calls/s\nms", "Peak against etcd\nthousand calls/s"]
do for [panel = 1:|titles|] {
    set title titles[panel]
    plot "peers.tsv" index panel - 1 using 0:(compute_median(2)):(select_color(strcol(1))):xtic(1) \
            with boxes linecolor rgb variable, \
        "" index panel - 1 using 0:(compute_median(2)):(compute_minimum(2)):(compute_maximum(2)) \
            with yerrorbars pointtype 0 linecolor "black"
}
unset multiplot
