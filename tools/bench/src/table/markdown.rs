//! Tables and numbers as text.

/// Returns a section with one table, or nothing if there are no rows. `columns` is separated by `|`.
pub(super) fn format_section(title: &str, columns: &str, rows: &[Vec<String>]) -> String {
    if rows.is_empty() {
        return String::new();
    }
    let separator = "|---".repeat(columns.split('|').count());
    let rows: String = rows.iter().map(|row| format!("| {} |\n", row.join(" | "))).collect();
    format!("\n## {title}\n\n| {columns} |\n{separator}|\n{rows}")
}

/// Keeps at least three significant digits, down to a thousandth.
pub(super) fn format_number(value: f64) -> String {
    match value.abs() {
        magnitude if magnitude.is_nan() => "-".to_owned(),
        f64::INFINITY => "infinite".to_owned(),
        0.0..0.0005 => "0".to_owned(),
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        1.0.. => format!("{value:.2}"),
        _ => format!("{value:.3}"),
    }
}
