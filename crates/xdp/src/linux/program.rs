//! Loads steer.bpf.c, and gives it its maps.

use std::net::IpAddr;
use std::sync::Mutex;

use aya::maps::{ArrayOfMaps, HashMap, Map, MapData, RingBuf};
use aya::programs::{Xdp, XdpMode};
use aya::{Ebpf, EbpfLoader};
use aya_obj::generated::bpf_map_type::BPF_MAP_TYPE_RINGBUF;

use super::inbox::Inbox;

/// Over 20,000 packets, or a tenth of a second of a full thread's. Any more wait in the socket.
const INBOX_BYTES: u32 = 4 << 20;

/// It leaves the card when this is dropped, or when the process ends in any way.
pub struct Program {
    object: Ebpf,
    addresses: Mutex<HashMap<MapData, [u8; 16], u8>>,
}

impl Program {
    pub fn load(port: u16, threads: u8) -> anyhow::Result<(Program, Vec<Inbox>)> {
        let mut object = EbpfLoader::new()
            .btf(None)
            .override_global("PORT", &port, true)
            .override_global("THREADS", &threads, true)
            .load(aya::include_bytes_aligned!("steer.bpf.o"))?;
        steer(&mut object).load()?;
        let addresses = Mutex::new(object.take_map("addresses").expect("it has this map").try_into()?);
        let mut rings: ArrayOfMaps<_, MapData> =
            object.map_mut("inboxes").expect("it has this map").try_into()?;
        let inbox = |thread| {
            let shape = aya_obj::Map::new_from_params(BPF_MAP_TYPE_RINGBUF as u32, 0, 0, INBOX_BYTES, 0);
            let ring = MapData::create(shape, "inbox", None)?;
            rings.set(thread, &ring, 0)?;
            Ok(Inbox(RingBuf::try_from(Map::RingBuf(ring))?))
        };
        let inboxes = (0..threads.into()).map(inbox).collect::<anyhow::Result<_>>()?;
        Ok((Program { object, addresses }, inboxes))
    }

    /// In the card's driver if that can run it, and otherwise just after it.
    pub fn attach(&mut self, card: u32) -> anyhow::Result<()> {
        steer(&mut self.object).attach_to_if_index(card, XdpMode::default())?;
        Ok(())
    }

    /// From now on it takes the packets for this address too.
    pub fn claim(&self, address: IpAddr) {
        let address = match address {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            // A socket of both families names an IPv4 peer otherwise than the program would.
            IpAddr::V6(address) if address.to_ipv4_mapped().is_some() => return,
            IpAddr::V6(address) => address,
        };
        // One that finds no room is left to the socket.
        let _ = self.addresses.lock().expect("no thread panics here").insert(address.octets(), 1, 0);
    }
}

fn steer(object: &mut Ebpf) -> &mut Xdp {
    object.program_mut("steer").and_then(|program| program.try_into().ok()).expect("it has this program")
}
