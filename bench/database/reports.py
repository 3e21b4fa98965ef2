"""The benchmarks' output."""

from data_path.measurement import Report


def print_report(label: str, report: Report) -> None:
    figures = (
        f"{name}={value:.0f}" if value >= 100 else f"{name}={value:.3g}"
        for name, value in report.items()
    )
    print(f"{label}: {' '.join(figures)}", flush=True)
