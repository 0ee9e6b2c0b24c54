//! What Linux saves is never lost, and what it does not save can be.

use crate::workdir::Workdir;
use crate::{compile_source, run};
use serde_json::Value;

/// The stores keep one value in place, so they need a disk that writes whole sectors, as the
/// default one does.
const SECTORS: &str = "";
const HARSH: &str = "settings.tear_bytes = 1";

#[track_caller]
fn hunt(way: &str, faults: &[&str], more: &str, status: i32) -> Value {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("saved_data.c"), &["-w", "-o", "store"]);
    let rule = |&fault: &&str| {
        let lasts = if fault == "sync_failure" { "" } else { ", lasts = \"50ms\"" };
        format!("faults.{fault} = {{ percent = 100, every = \"300ms\"{lasts} }}\n")
    };
    let rules: String = faults.iter().map(rule).collect();
    let system = format!(
        "[[node]]\nprogram = \"./store\"\nargs = [\"{way}\"]\n[profile]\nduration = \"4s\"\n\
         calm = \"2s\"\nonly_faults = {faults:?}\n{rules}{more}"
    );
    workdir.write("reprise.toml", &system);
    run(&workdir, status, "hunt --seeds 0..30 --jobs 2 --no-shrink")
}

#[test]
fn a_copy_into_a_file_that_was_opened_with_o_dsync_is_saved() {
    hunt("sendfile", &["power_loss"], SECTORS, 0);
    hunt("copy_file_range", &["power_loss"], SECTORS, 0);
}

#[test]
fn a_kill_parts_a_write_from_its_fsync_but_not_from_the_sync_of_o_dsync() {
    let slow = "settings.sync_latency_us = 10000";
    hunt("o_dsync", &["crash", "power_loss"], slow, 0);
    let parted = hunt("write_and_fsync", &["crash", "power_loss"], slow, 1);
    assert_eq!(parted["findings"][0]["property"], "linearizability");
}

#[test]
fn a_sector_tears_only_if_the_profile_says_so() {
    hunt("msync_its_page", &["power_loss"], SECTORS, 0);
    hunt("msync_its_page", &["power_loss"], HARSH, 1);
}

#[test]
fn msync_saves_its_whole_range() {
    hunt("msync_its_page", &["power_loss"], SECTORS, 0);
    hunt("msync_two_files", &["power_loss"], SECTORS, 0);
}

#[test]
fn a_forked_child_saves_through_its_parents_mapping() {
    hunt("msync_in_child", &["power_loss"], SECTORS, 0);
}

#[test]
fn a_failed_sync_is_reported_to_each_open_file() {
    hunt("fsync_twice", &["power_loss", "sync_failure"], SECTORS, 0);
}

#[test]
fn a_failed_sync_of_which_nobody_was_told_is_reported_to_a_file_that_is_opened_later() {
    hunt("sync_and_reopen", &["power_loss", "sync_failure"], SECTORS, 0);
}

#[test]
fn msync_and_o_dsync_save_no_other_page() {
    for way in ["msync_other_page", "o_dsync_other_page"] {
        let hunt = hunt(way, &["power_loss"], SECTORS, 1);
        assert_eq!(hunt["findings"][0]["property"], "linearizability");
    }
}

#[test]
fn a_write_to_a_full_disk_counts_what_it_stored() {
    hunt("counts", &["disk_full"], "", 0);
}

#[test]
fn a_kill_keeps_the_order_of_stores_to_a_mapping() {
    hunt("marks", &["crash"], "", 0);
}

#[test]
fn a_power_loss_harms_no_synced_byte_between_two_stores() {
    hunt("surrounds", &["power_loss"], HARSH, 0);
}

#[test]
fn seeds_that_draw_no_tear_size_keep_whole_sectors() {
    let (workdir, rule) =
        (crate::workdir_with(""), "settings.tear_bytes = { range = 1, percent = 0 }");
    workdir.write("profile.toml", rule);
    assert_eq!(run(&workdir, 0, "plan 1 --profile profile.toml")["settings"]["tear_bytes"], 512);
    workdir.write("reprise.toml", &(workdir.read("reprise.toml") + rule));
    assert_eq!(run(&workdir, 0, "plan 1")["settings"]["tear_bytes"], 512);
}
