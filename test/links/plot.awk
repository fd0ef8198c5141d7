# Draws the lines of sweep.sh as an SVG, with the middle run for each point.
#
#   awk -v axis='changesets a second' -f test/links/plot.awk RUN... > docs/lag-by-rate.svg

NF == 5 && $1 ~ /^[0-9]+$/ {
	if (!runs[$1]++) label[++points] = $1
	for (column = 2; column <= 4; column++) ms[$1, column, runs[$1]] = $column + 0
}

function middle(point, column,    name, i, j, sorted) {
	name = label[point]
	for (i = 1; i <= runs[name]; i++) {
		for (j = i; j > 1 && sorted[j - 1] > ms[name, column, i]; j--) sorted[j] = sorted[j - 1]
		sorted[j] = ms[name, column, i]
	}
	return sorted[int(runs[name] / 2) + 1]
}

function x(point) { return 80 + 440 * (point - 1) / (points - 1) }
function y(lag) { return 210 - 190 * log(lag / bottom) / log(top / bottom) }

function curve(column, name, colour, dashes, place,    point) {
	printf "<polyline fill='none' stroke='%s' stroke-width='2' stroke-dasharray='%s' points='", colour, dashes
	for (point = 1; point <= points; point++) printf " %.0f,%.1f", x(point), y(middle(point, column))
	printf "'/><text x='80' y='%d' fill='%s'>%s</text>\n", 20 + 15 * place, colour, name
}

END {
	if (points < 2) {
		print "plot.awk needs at least two points of sweep.sh" > "/dev/stderr"
		exit 1
	}
	bottom = 30
	top = 100
	for (point = 1; point <= points; point++) if (middle(point, 3) > top) top = middle(point, 3)

	print "<svg xmlns='http://www.w3.org/2000/svg' width='560' height='260' font-family='sans-serif' font-size='12'>"
	print "<rect width='560' height='260' fill='white'/>"
	for (lag = bottom; lag <= top; lag = lag % 3 ? lag * 3 : lag / 3 * 10) {
		printf "<path d='M60 %.1fH540' stroke='#e5e7eb'/>", y(lag)
		printf "<text x='54' y='%.1f' text-anchor='end'>%s</text>\n", y(lag) + 4, (lag < 1000 ? lag " ms" : lag / 1000 " s")
	}
	for (point = 1; point <= points; point++) printf "<text x='%.0f' y='226' text-anchor='middle'>%s</text>\n", x(point), label[point]
	printf "<text x='300' y='248' text-anchor='middle'>%s</text>\n", axis
	curve(3, "p99", "#c2410c", "none", 0)
	curve(2, "median", "#1d4ed8", "none", 1)
	curve(4, "limit", "#6b7280", "4 3", 2)
	print "</svg>"
}
