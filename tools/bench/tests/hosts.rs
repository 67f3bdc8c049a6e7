//! `plan`, `run` and `table`, with every host on loopback.

#![allow(clippy::unwrap_used)]

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt as _;
use std::process::Command;

use splitpass_prerequisites::requires_program;
use splitpass_testkit::{CommandOutput, PortRange, get_binary_path, run_command};
use tempfile::TempDir;

const WORKLOAD: &str = "--accounts 300 --seed 1 --rate 40 --timeout-ms 60000";

struct TestPlan {
    directory: TempDir,
    ports: PortRange,
    host_names: Vec<String>,
}

impl TestPlan {
    fn new() -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), PortRange::reserve().unwrap());
        let mut plan = Self { directory, ports, host_names: Vec::new() };
        for operator in 1..=5 {
            plan.append_host(&format!("a{operator}"), &format!("operator-{operator}"));
            plan.append_host(&format!("b{operator}"), &format!("operator-{operator}"));
        }
        plan.append_host("g1", "generator west");
        plan.write_plan().assert_success();
        plan
    }

    fn append_host(&mut self, name: &str, role: &str) {
        let path = self.directory.path().join("hosts");
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        std::fs::write(path, format!("{text}{name} 127.0.0.1 {role}\n")).unwrap();
        self.host_names.push(name.to_owned());
    }

    fn write_plan(&self) -> CommandOutput {
        let port = self.ports.get_first_port();
        let options = format!("--base-port {port} --program {}", get_binary_path().display());
        self.run_bench(&format!("plan --hosts hosts --plan plan --partitions 8 {options}"))
    }

    fn run_bench(&self, arguments: &str) -> CommandOutput {
        let mut command = Command::new(env!("CARGO_BIN_EXE_splitpass-bench"));
        run_command(command.args(arguments.split_whitespace()).current_dir(&self.directory), "")
    }

    /// Starts `run` for every host, and returns their outputs.
    fn run_on_all_hosts(&self, arguments: &str) -> Vec<CommandOutput> {
        let program = get_binary_path().display();
        let paths = format!("--plan plan --state state --output output --program {program}");
        let run_host = |name| self.run_bench(&format!("run {paths} --host {name} {arguments}"));
        std::thread::scope(|scope| {
            let threads = self.host_names.iter().map(|name| scope.spawn(move || run_host(name)));
            threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    /// Runs the workload, and returns the output of `table`.
    fn measure(&self, name: &str, arguments: &str) -> String {
        for output in self.run_on_all_hosts(&format!("--name {name} {WORKLOAD} {arguments}")) {
            output.assert_success();
        }
        let paths = self.host_names.iter().map(|host| format!("output/{name}.{host}.json.gz"));
        let paths: Vec<_> =
            paths.filter(|path| self.directory.path().join(path).exists()).collect();
        self.run_bench(&format!("table {}", paths.join(" "))).assert_success().stdout
    }
}

/// Returns the cells of the first row of `table` that begins with `title`.
#[track_caller]
fn find_row<'a>(table: &'a str, title: &str) -> Vec<&'a str> {
    let line = table.lines().find(|line| line.starts_with(&format!("| {title} |")));
    line.unwrap_or_else(|| panic!("no row {title:?} in {table}")).split(" | ").collect()
}

#[test]
fn runs_share_one_preload_while_hosts_are_added_and_faults_hit_one_range() {
    let mut plan = TestPlan::new();
    let table = plan.measure("first", "--change-rate 2 --preload --duration 2");
    assert_eq!(find_row(&table, "0-2")[3], "all");
    assert!(table.contains("| A generator's part of the preload, s |"), "{table}");
    assert!(table.contains("| A node: Own processes |"), "{table}");
    let other_operations = table.split_once("## Other operations").unwrap().1;
    assert!(find_row(other_operations, "0-2")[2].starts_with("all; "), "{table}");
    assert!(!table.contains("without a record"), "{table}");
    assert!(find_row(&table, "One sync: mean, ms")[1].parse::<f64>().is_ok(), "{table}");
    if cfg!(target_os = "linux") {
        assert!(find_row(&table, "Own processes")[3].parse::<f64>().unwrap() > 0.0, "{table}");
    }

    plan.append_host("g2", "generator east");
    plan.append_host("r1", "relay east");
    plan.append_host("r2", "relay east");
    plan.write_plan().assert_success();
    let table = plan.measure("relayed", "--change-rate 2 --duration 2 --transport relay");
    assert_eq!(find_row(&table, "0-2")[3], "all");
    assert_eq!([find_row(&table, "east")[2], find_row(&table, "west")[2]], ["all"; 2]);
    assert!(table.contains("## Relays: the machines"), "{table}");

    // The second range has no quorum until the end, so its first logins take over 2 s.
    let table =
        plan.measure("paused", "--change-rate 2 --duration 4 --fault pause:operator-1,b2,b3:0-4");
    let range = find_row(&table, "2, from partition 4");
    let p99_ms: f64 = range[1].split("; ").nth(2).unwrap().parse().unwrap();
    assert!(p99_ms > 2000.0, "{table}");
    assert!(find_row(&table, "1, from partition 0")[1].starts_with("all; "), "{table}");

    let table = plan
        .measure("wiped", "--change-rate 2 --duration 8 --fault wipe:a4:1 --fault crash:b5:1-2");
    let rebuild = find_row(&table, "a4");
    assert_eq!(rebuild[1], "4 of 4", "{table}");
    assert!(rebuild[3].parse::<f64>().unwrap() >= 100.0, "{table}");

    let mixed = "table output/first.g1.json.gz output/paused.g1.json.gz";
    plan.run_bench(mixed).assert_error("different runs");
    plan.append_host("c1", "operator-1");
    plan.write_plan().assert_error("has other nodes");
}

#[test]
fn balancers_replace_a_dead_node_and_later_runs_start_with_and_without_its_moves() {
    let plan = TestPlan::new();
    let options = "--balance --balance-argument=--dead-after=5 --fault kill:b3:1";
    let table =
        plan.measure("killed", &format!("--change-rate 2 --preload --duration 20 {options}"));
    assert!(table.contains("| 3 | Moving 4 partitions from node 2 to node 1, because"), "{table}");
    assert_eq!(find_row(&table, "a3 (operator-3)")[1], "4 to 8", "{table}");
    for (name, options) in [("moved", ""), ("resharded", "--reshard")] {
        let table = plan.measure(name, &format!("--change-rate 2 --duration 1 {options}"));
        assert_eq!(find_row(&table, "0-1")[3], "all");
    }
}

#[test]
fn node_that_cannot_start_ends_the_run_on_every_host() {
    let arguments = format!("--name failed {WORKLOAD} --duration 1 --node-config misspelled=1");
    for output in TestPlan::new().run_on_all_hosts(&arguments) {
        output.assert_error("misspelled");
    }
}

#[requires_program("postgres")]
#[test]
fn login_service_keeps_its_users_between_runs_and_its_logins_in_a_promotion() {
    let mut plan = TestPlan::new();
    for (name, role) in [("d", "database"), ("s", "standby"), ("l1", "login"), ("l2", "login")] {
        plan.append_host(name, role);
    }
    plan.write_plan().assert_success();
    // Under root, PostgreSQL runs as another user.
    std::fs::set_permissions(plan.directory.path(), Permissions::from_mode(0o711)).unwrap();
    let page_directory = plan.directory.path().join("page");
    std::fs::create_dir_all(page_directory.join("assets")).unwrap();
    std::fs::write(page_directory.join("index.html"), "PAGE_DATA").unwrap();
    let config = serde_json::json!({ "pageDirectory": page_directory });
    let options = format!("--login-service ES256 --login-config {config}");

    let table = plan.measure("first", &format!("{options} --preload --duration 2 --without s"));
    assert_eq!(find_row(&table, "0-2")[3], "all");
    assert!(find_row(&table, "The lookup: mean")[1].parse::<f64>().unwrap() > 0.0, "{table}");
    assert!(find_row(&table, "Its WAL, MB/s")[1].parse::<f64>().is_ok(), "{table}");

    // A login that the standby lacks would be a wrong result.
    let table = plan.measure("promoted", &format!("{options} --duration 6 --fault kill:d:2"));
    let count_logins = |period| find_row(&table, period)[3].trim_end_matches('%').to_owned();
    assert!(count_logins("2-6").parse::<f64>().unwrap() > 0.0, "{table}");
    assert!(table.contains("## Standby: the machines"), "{table}");
}
