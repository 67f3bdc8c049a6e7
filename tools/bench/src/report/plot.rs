//! Latency and goodput over time, as SVG.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::{Histogram, Kind, Report};

/// The lower bound of the latency axis.
const MIN_LATENCY_MS: f64 = 0.5;
const LEGEND_WIDTH: i32 = 170;
/// Distinguishable with colour blindness (Okabe and Ito).
const COLORS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(150, 150, 150),
];

/// A label, and one value per second.
type Line = (&'static str, Vec<f64>);

/// Draws each second's latency quantiles above its scheduled and successful logins.
pub fn render_svg(report: &Report, title: &str) -> Result<String> {
    let logins = report.get_latencies(Kind::Login);
    let list_quantiles = |histograms: &[Histogram], quantile| {
        histograms.iter().map(|histogram| histogram.compute_quantile_ms(quantile)).collect()
    };
    let mut latency_lines: [Line; 5] = [
        ("login p50", list_quantiles(logins, 0.5)),
        ("login p99", list_quantiles(logins, 0.99)),
        ("login p99.9", list_quantiles(logins, 0.999)),
        ("change p99", list_quantiles(report.get_latencies(Kind::Change), 0.99)),
        ("scheduling lag p99", list_quantiles(&report.scheduling_lag, 0.99)),
    ];
    let max_latency_ms = find_finite_maximum(&latency_lines) * 4.0;
    for value in latency_lines.iter_mut().flat_map(|(_, values)| values) {
        *value = value.clamp(MIN_LATENCY_MS, max_latency_ms);
    }
    let list_counts =
        |count: fn(&Histogram) -> u64| logins.iter().map(|it| count(it) as f64).collect();
    let rate_lines = [
        ("scheduled", list_counts(Histogram::count_all)),
        ("succeeded", list_counts(Histogram::count_finite)),
    ];

    let mut svg = String::new();
    {
        let root = SVGBackend::with_string(&mut svg, (1000, 620)).into_drawing_area();
        root.fill(&WHITE)?;
        let (upper, lower) = root.titled(title, ("sans-serif", 22))?.split_vertically(390);
        let duration_s = report.workload.compute_duration().as_secs_f64();
        let latency_axis = (MIN_LATENCY_MS..max_latency_ms).log_scale();
        let description = "milliseconds (top edge: failed)";
        draw_chart(&upper, duration_s, latency_axis, description, &latency_lines)?;
        let rate_axis = 0.0..find_finite_maximum(&rate_lines) * 1.1;
        draw_chart(&lower, duration_s, rate_axis, "logins per second", &rate_lines)?;
        root.present()?;
    }
    Ok(svg)
}

fn find_finite_maximum(lines: &[Line]) -> f64 {
    let values = lines.iter().flat_map(|(_, values)| values).copied();
    values.filter(|value| value.is_finite()).fold(1.0, f64::max)
}

fn draw_chart<Axis: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>>(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    duration_s: f64,
    axis: Axis,
    description: &str,
    lines: &[Line],
) -> Result<()> {
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .margin_right(LEGEND_WIDTH)
        .x_label_area_size(36)
        .y_label_area_size(70)
        .build_cartesian_2d(0.0..duration_s, axis)?;
    let format_label = |value: &f64| format!("{}", (value * 10.0).round() / 10.0);
    (chart.configure_mesh().max_light_lines(0).bold_line_style(BLACK.mix(0.1)))
        .label_style(("sans-serif", 14))
        .x_desc("scheduled time, seconds")
        .y_desc(description)
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .draw()?;
    let drawn_lines = lines.iter().zip(COLORS).filter(|((_, values), _)| !values.is_empty());
    for (row, ((label, values), color)) in (1..).zip(drawn_lines) {
        let points = values.iter().enumerate().map(|(second, value)| (second as f64 + 0.5, *value));
        chart.draw_series(LineSeries::new(points, color))?;
        let (x, y) = (area.dim_in_pixel().0 as i32 - LEGEND_WIDTH + 15, 20 * row);
        area.draw(&PathElement::new([(x, y + 5), (x + 20, y + 5)], color.stroke_width(3)))?;
        area.draw(&Text::new(*label, (x + 28, y), ("sans-serif", 15)))?;
    }
    Ok(())
}
