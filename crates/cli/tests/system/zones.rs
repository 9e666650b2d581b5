//! `steward zones`, on machines whose addresses are public.

use anyhow::{Result, ensure};
use sectionstore_lab::wait_for;

use crate::internet::{Internet, Machine};
use crate::village::Host;

/// As iptoasn.com has it. The second to the fifth machine are the large provider's customers.
const TABLE: &str = "11.0.0.0\t11.1.255.255\t0\tNone\tNot routed\n\
                     11.2.0.0\t11.3.255.255\t64500\tUS\tLARGE\n\
                     11.4.0.0\t11.5.255.255\t64500\tUS\tLARGE\n\
                     11.6.0.0\t11.6.0.255\t64501\tUS\tSMALL\n";

#[test]
fn s38_a_provider_in_the_stewards_table_has_one_seat_of_four_and_its_outage_stops_nothing()
-> Result<()> {
    let internet = Internet::new()?;
    let machine = internet.server()?;
    machine.run(&format!(
        "sectionstore steward init --trial --address {}:4919 --elders 4 --founder-dir node > ticket",
        machine.ip
    ))?;
    let founder = Host { job: machine.spawn("sectionstore node --dir node", "log"), machine };
    founder.await_adult()?;
    let (office, zones) = (&founder.machine, "sectionstore steward zones table --ticket ticket");
    office.shell.write("table", format!("{TABLE}<html>"));
    assert!(office.run(zones).unwrap_err().to_string().contains("line 5 "));
    office.shell.write("table", TABLE);
    assert!(office.run(zones)?.contains("1 provider in 1 range, from 3 rows"));

    let join = |machine: Machine| {
        let invite = office.run("sectionstore steward invite")?;
        let line = format!("sectionstore node --dir node --invite {invite}");
        Ok(Host { job: machine.spawn(&line, "log"), machine })
    };
    // Customers join last, so that their zone is the word of elders who have the table from peers.
    let theirs = (0..4).map(|_| internet.server()).collect::<Result<Vec<_>>>()?;
    let others = (0..4).map(|_| join(internet.server()?)).collect::<Result<Vec<_>>>()?;
    for (other, number) in others.iter().zip(6..) {
        assert_eq!(other.await_adult()?["zone"], format!("11.{number}.0.0/16"));
    }
    let customers = theirs.into_iter().map(join).collect::<Result<Vec<_>>>()?;
    for customer in &customers {
        assert_eq!(customer.await_adult()?["zone"], "AS64500");
    }
    wait_for("the provider to keep one seat at most", || {
        let statuses = customers.iter().map(Host::status).collect::<Result<Vec<_>>>()?;
        ensure!(statuses.iter().filter(|status| status["standing"] == "Elder").count() <= 1);
        Ok(())
    })?;

    customers.iter().try_for_each(|customer| customer.machine.unplug())?;
    office.run("sectionstore steward grant > grant && echo a page > scan")?;
    let put = "sectionstore put scan --ticket ticket --grant grant";
    let link = wait_for("a write", || office.run(put))?;
    assert_eq!(office.run(&format!("sectionstore get {link} -o - --ticket ticket"))?, "a page");
    Ok(())
}
