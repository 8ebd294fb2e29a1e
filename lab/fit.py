"""fit.py LOGS PLAY_FOLDER FROM_S TO_S: what each drawn switch gains, by least squares over workers and spells."""
import glob, json, math, re, sys
logs, folder, first, last = sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4])
start = next(float(m[1]) for f in glob.glob(f"{folder}/outputs/*/play.log") if (m := re.search(r"from Unix time ([\d.]+)", open(f).read())))
rows = []
for w, f in enumerate(glob.glob(f"{logs}/{sys.argv[5] if len(sys.argv) > 5 else 'sync'}-*")):
    lines = [json.loads(l) for l in open(f)]
    for a, b in zip(lines, lines[1:]):
        if start + first <= 2 * a[0] <= start + last - 2:
            rows.append((w, a[0], a[1], b[2] - a[2], b[3] - a[3], *(y - x for x, y in zip(a[4], b[4]))))
n = len(rows)
print("spells", n, "per s: cpu us, sleeps, counts", [round(sum(r[i] for r in rows) / n / 2, 1) for i in range(3, 9)])
bits = [b for b in range(32) if 0 < sum(r[2] >> b & 1 for r in rows) < n]
def within(v):
    for key in (0, 1) * 4:
        sums = {}
        for r, x in zip(rows, v): s = sums.setdefault(r[key], [0, 0]); s[0] += x; s[1] += 1
        v = [x - sums[r[key]][0] / sums[r[key]][1] for r, x in zip(rows, v)]
    return v
def fit(y, X):
    y, X = within(y), [within(x) for x in X]
    M = [[sum(p * q for p, q in zip(a, b)) for b in X + [y]] for a in X]
    for i in range(len(X)):
        M[i] = [x / M[i][i] for x in M[i]]
        for j in range(len(X)):
            if j != i: M[j] = [x - M[j][i] * z for x, z in zip(M[j], M[i])]
    beta = [m[-1] for m in M]
    rest = math.sqrt(sum((y[k] - sum(b * x[k] for b, x in zip(beta, X))) ** 2 for k in range(n)) / n)
    return " ".join(f"{bit}:{100 * (math.exp(b) - 1):+.1f}" for bit, b in zip(bits, beta)) + f" (se {200 * rest / math.sqrt(n):.2f}; last {beta[-1]:.2f})"
if bits:
    X, log = [[r[2] >> b & 1 for r in rows] for b in bits], lambda i: [math.log(r[i] + 1) for r in rows]
    if any(r[5] for r in rows):
        print("cpu at equal responses %", fit(log(3), X + [log(5)]))
        print("responses %", fit(log(5), X))
    else:
        print("cpu %", fit(log(3), X))
    print("sleeps %", fit(log(4), X))
