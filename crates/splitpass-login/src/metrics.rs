//! The metrics that `/metrics` serves. `deploy/monitoring` has their alerts.

use std::time::Duration;

use http::StatusCode;
use parking_lot::Mutex;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

const DURATION_BUCKETS: [f64; 7] = [0.005, 0.025, 0.1, 0.25, 1.0, 2.5, 10.0];

pub struct Metrics {
    /// With their names and descriptions.
    counters: Mutex<Vec<(&'static str, &'static str, LabeledCounter)>>,
    request_durations: Family<RequestLabels, Histogram, fn() -> Histogram>,
}

/// Counts by the values of one label.
#[derive(Clone)]
pub struct LabeledCounter {
    label: &'static str,
    family: Family<[(&'static str, &'static str); 1], Counter>,
}

#[derive(Clone, Debug, EncodeLabelSet, Eq, Hash, PartialEq)]
struct RequestLabels {
    route: String,
    status: u16,
}

impl Metrics {
    /// Creates `splitpass_login_{name}_total`. Each of `values` starts at 0, so that `rate` sees it.
    pub fn create_counter(
        &self,
        name: &'static str,
        help: &'static str,
        label: &'static str,
        values: impl IntoIterator<Item = &'static str>,
    ) -> LabeledCounter {
        let counter = LabeledCounter { label, family: Family::default() };
        for value in values {
            counter.family.get_or_create(&[(label, value)]).inc_by(0);
        }
        self.counters.lock().push((name, help, counter.clone()));
        counter
    }

    /// `route` must not be text that a client chose.
    pub fn observe_request(&self, route: &str, status: StatusCode, duration: Duration) {
        let labels = RequestLabels { route: route.to_owned(), status: status.as_u16() };
        self.request_durations.get_or_create(&labels).observe(duration.as_secs_f64());
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "The duration of HTTP requests";
        registry.register("request_duration_seconds", help, self.request_durations.clone());
        for (name, help, counter) in &*self.counters.lock() {
            registry.register(*name, *help, counter.family.clone());
        }
    }
}

impl Default for Metrics {
    fn default() -> Self {
        let request_durations: Family<_, _, fn() -> Histogram> =
            Family::new_with_constructor(|| Histogram::new(DURATION_BUCKETS));
        Self { counters: Mutex::default(), request_durations }
    }
}

impl LabeledCounter {
    pub fn increment(&self, value: &'static str) {
        self.family.get_or_create(&[(self.label, value)]).inc();
    }
}
