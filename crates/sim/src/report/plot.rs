//! Draws a report as one SVG: latency by percentile, and over the course of the run.

use std::path::Path;

use anyhow::Result;
use plotters::{coord::Shift, prelude::*};

use super::{Report, Second};
use crate::workload::Series;

const SIZE: (u32, u32) = (960, 880);
const FLOOR_MS: f64 = 1.0;

type Line<'a> = (&'a str, Vec<(f64, f64)>);

impl Report {
    pub fn plot(&self, path: &Path) -> Result<()> {
        let page = SVGBackend::new(path, SIZE).into_drawing_area();
        page.fill(&WHITE)?;
        let (top, bottom) = page.split_vertically(SIZE.1 / 2);

        let delivered = self.latencies.rows.iter().filter(|row| {
            matches!(
                row.series,
                Series::Delivery { .. } | Series::ToDevice | Series::Signal | Series::Lateness
            )
        });
        let curves: Vec<_> = delivered.map(|row| (row.name.as_str(), row.curve.clone())).collect();
        let percentile = |nines: &f64| format!("p{:.2}", 100.0 - 100.0 * 0.1_f64.powf(*nines));
        draw(&top, "Milliseconds from schedule to delivery", &curves, &percentile)?;

        let first = self.by_second.keys().next().copied().unwrap_or_default();
        let over_time = |micros: fn(&Second) -> u64| {
            let seconds = self.by_second.iter();
            seconds
                .map(|(time, second)| ((time - first) as f64, micros(second) as f64 / 1e3))
                .collect()
        };
        let lines = [
            ("slowest", over_time(|second| second.max_us)),
            ("mean", over_time(|second| second.total_us / second.deliveries.max(1))),
        ];
        draw(&bottom, "Milliseconds for each second's messages", &lines, &|at| {
            format!("{at:.0} s")
        })?;
        Ok(page.present()?)
    }
}

fn draw(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    title: &str,
    lines: &[Line<'_>],
    x_label: &dyn Fn(&f64) -> String,
) -> Result<()> {
    let points = lines.iter().flat_map(|(_, points)| points);
    let (right, top) =
        points.fold((1.0, FLOOR_MS), |(right, top), (x, y)| (x.max(right), y.max(top)));
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 20))
        .margin(24)
        .x_label_area_size(30)
        .y_label_area_size(50)
        .build_cartesian_2d(0.0..right, (FLOOR_MS..top * 2.0).log_scale())?;
    chart.configure_mesh().x_labels(5).x_label_formatter(x_label).max_light_lines(0).draw()?;
    for (index, (name, points)) in lines.iter().enumerate() {
        let style = Palette99::pick(index).stroke_width(2);
        let points = points.iter().map(|&(x, y)| (x, y.max(FLOOR_MS)));
        let line = chart.draw_series(LineSeries::new(points, style))?;
        line.label(*name).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8)).draw()?)
}
