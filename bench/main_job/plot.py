"""The plot of the reads' waits against load, as SVG."""

import math

# The load as a multiple of the peak, and then a wait in ms for each series. None is a failure.
Point = tuple[float, float | None, float | None, float | None]

SERIES = (("p50", "#2a7"), ("p99", "#25c"), ("p99 in the worst second", "#c33"))
LEFT, RIGHT, TOP, BOTTOM = 70, 630, 20, 270
DECADES = range(-1, 5)


def y_of(ms: float) -> int:
    share = (math.log10(ms) - DECADES[0]) / (DECADES[-1] - DECADES[0])
    return round(BOTTOM - share * (BOTTOM - TOP))


def text(x: int, y: int, words: str, anchor: str = "start", colour: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(points: list[Point]) -> str:
    xs = [round(LEFT + point[0] / points[-1][0] * (RIGHT - LEFT)) for point in points]
    parts = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="660" height="315"'
        ' font-family="sans-serif" font-size="12">',
        '<rect width="660" height="315" fill="white"/>',
        text((LEFT + RIGHT) // 2, BOTTOM + 36, "Load, as a multiple of the peak", "middle"),
    ]
    for ms in (10**decade for decade in DECADES):
        parts.append(f'<path d="M{LEFT} {y_of(ms)}H{RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 6, y_of(ms) + 4, f"{ms:,} ms", "end"))
    parts += [text(x, BOTTOM + 16, f"{p[0]:g}", "middle") for x, p in zip(xs, points, strict=True)]
    for column, (name, colour) in enumerate(SERIES, start=1):
        spots = [(x, y_of(ms)) for x, p in zip(xs, points, strict=True) if (ms := p[column])]
        line = " ".join(f"{x},{y}" for x, y in spots)
        parts.append(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts += [f'<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>' for x, y in spots]
        parts.append(text(LEFT + 10, TOP + 64 - 16 * column, name, colour=colour))
    return "\n".join([*parts, "</svg>\n"])
